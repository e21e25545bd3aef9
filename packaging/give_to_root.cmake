# CPack's tarball names the builder as each file's owner, and root's tar would hand /usr/local to that user.
if(CPACK_GENERATOR STREQUAL "TGZ")
  execute_process(
    COMMAND tar -czf ${CPACK_PACKAGE_FILES} --owner=root:0 --group=root:0 --mode=u=rwX,go=rX
            -C ${CPACK_TEMPORARY_DIRECTORY}/.. ${CPACK_PACKAGE_FILE_NAME}
    COMMAND_ERROR_IS_FATAL ANY)
endif()
