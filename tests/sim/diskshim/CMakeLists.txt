add_executable(diskshim_probe probe/main.cpp)
target_link_libraries(diskshim_probe PRIVATE canopy_store)

canopy_test(diskshim canopy_diskshim)
add_dependencies(diskshim_test diskshim_probe)
