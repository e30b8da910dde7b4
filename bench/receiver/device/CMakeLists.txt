add_executable(tails_bench tails_bench.cpp)
target_include_directories(tails_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tails_bench PRIVATE canopy_device)
