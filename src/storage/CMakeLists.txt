larch_library(storage larch_consensus larch_net larch_state dep_rocksdb dep_xxhash dep_absl)

# See rocks/damage_watch.cpp. The link fails if RocksDB has no such function.
set(read_block _ZN7rocksdb12BlockFetcher17ReadBlockContentsEv)
set_source_files_properties(rocks/damage_watch.cpp PROPERTIES COMPILE_DEFINITIONS LARCH_READ_BLOCK_SYMBOL="${read_block}")
target_link_options(larch_storage INTERFACE LINKER:--wrap=${read_block} LINKER:--undefined=__wrap_${read_block})
