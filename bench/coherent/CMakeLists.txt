add_executable(coherent_bench coherent_bench.cpp)
target_include_directories(coherent_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(coherent_bench PRIVATE canopy_coherent benchmark::benchmark_main)
