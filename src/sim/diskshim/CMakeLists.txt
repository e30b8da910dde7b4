add_library(canopy_diskshim_preload MODULE preload/shim.cpp)
target_include_directories(canopy_diskshim_preload PRIVATE ${PROJECT_SOURCE_DIR}/src/sim)
target_link_libraries(canopy_diskshim_preload PRIVATE ${CMAKE_DL_LIBS})
# It is loaded before a sanitizer's runtime, so it cannot use one.
target_compile_options(canopy_diskshim_preload PRIVATE -fno-sanitize=all)
target_link_options(canopy_diskshim_preload PRIVATE -fno-sanitize=all)
set_target_properties(canopy_diskshim_preload PROPERTIES OUTPUT_NAME canopy_diskshim
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/canopy)

canopy_library(diskshim canopy_hal canopy_os canopy_store)
add_dependencies(canopy_diskshim canopy_diskshim_preload)
