add_executable(world_bench world_bench.cpp)
target_link_libraries(world_bench PRIVATE canopy_world benchmark::benchmark_main)
