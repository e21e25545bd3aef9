larch_library(storage larch_consensus larch_net larch_state dep_rocksdb dep_xxhash dep_absl)

# See rocks/damage_watch.cpp. The link fails if RocksDB has no such functions.
set(read_block _ZN7rocksdb12BlockFetcher17ReadBlockContentsEv)
set(read_ahead _ZN7rocksdb18FilePrefetchBuffer16TryReadFromCacheERKNS_9IOOptionsEPNS_22RandomAccessFileReaderEmmPNS_5SliceEPNS_6StatusENS_3Env10IOPriorityEb)
set_source_files_properties(rocks/damage_watch.cpp PROPERTIES COMPILE_DEFINITIONS
                            "LARCH_READ_BLOCK_SYMBOL=\"${read_block}\";LARCH_READ_AHEAD_SYMBOL=\"${read_ahead}\"")
foreach(wrapped ${read_block} ${read_ahead})
  target_link_options(larch_storage INTERFACE LINKER:--wrap=${wrapped} LINKER:--undefined=__wrap_${wrapped})
endforeach()
