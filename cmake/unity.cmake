# Most of a file's compile time goes on headers and templates that its neighbours need too. So the .cpp files of a
# folder are compiled in batches, and their private names must differ. See journal/build-and-ci-time.md.
#
# CMake's own UNITY_BUILD writes absolute paths, which keep ccache from sharing work between checkouts.

# larch_batch_of(RESULT FILE FILES_IN_FOLDER) gives a number that follows from the file's name. A new file thus moves
# no other, unless it doubles the number of batches, and then it brings no two together.
function(larch_batch_of result file count)
  set(batches 1)
  while(count GREATER 11)
    math(EXPR batches "${batches} * 2")
    math(EXPR count "${count} / 2")
  endwhile()
  string(MD5 hash ${file})
  string(SUBSTRING ${hash} 0 4 hash)
  math(EXPR batch "0x${hash} % ${batches}")
  set(${result} ${batch} PARENT_SCOPE)
endfunction()

function(larch_batch_target target)
  get_property(sources TARGET ${target} PROPERTY SOURCES)
  get_target_property(home ${target} SOURCE_DIR)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  list(LENGTH sources count)
  if(count LESS 2)
    return()
  endif()

  set(batches)
  foreach(source ${sources})
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${home} NORMALIZE)
    get_source_file_property(own_definitions ${source} TARGET_DIRECTORY ${target} COMPILE_DEFINITIONS)
    get_source_file_property(alone ${source} TARGET_DIRECTORY ${target} SKIP_UNITY_BUILD_INCLUSION)
    if(own_definitions OR alone)
      continue()
    endif()
    set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES HEADER_FILE_ONLY ON)
    cmake_path(GET source PARENT_PATH folder)
    file(GLOB neighbours ${folder}/*.cpp)
    list(LENGTH neighbours count)
    file(RELATIVE_PATH file ${PROJECT_SOURCE_DIR} ${source})
    larch_batch_of(number ${file} ${count})
    cmake_path(REPLACE_FILENAME file ${target}-${number}.cpp OUTPUT_VARIABLE batch)
    list(APPEND batches ${batch})
    string(APPEND text_of_${batch} "#include \"${file}\"\n")
  endforeach()

  list(REMOVE_DUPLICATES batches)
  foreach(batch ${batches})
    file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/unity/${batch} CONTENT "${text_of_${batch}}")
    target_sources(${target} PRIVATE ${PROJECT_BINARY_DIR}/unity/${batch})
  endforeach()
  # GCC takes an included file for a header, where types of an unnamed namespace would be a mistake.
  target_compile_options(${target} PRIVATE -iquote${PROJECT_SOURCE_DIR}
                         $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endfunction()

# Batches every target of `folder` and of those below it.
function(larch_batch_targets folder)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    larch_batch_target(${target})
  endforeach()
  get_directory_property(children DIRECTORY ${folder} SUBDIRECTORIES)
  foreach(child ${children})
    larch_batch_targets(${child})
  endforeach()
endfunction()

cmake_language(DEFER CALL larch_batch_targets ${PROJECT_SOURCE_DIR})
