add_executable(generator_bench generator_bench.cpp)
target_include_directories(generator_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests/sim/generator)
target_link_libraries(generator_bench PRIVATE canopy_generator benchmark::benchmark_main)
