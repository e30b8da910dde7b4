add_executable(seal_bench seal_bench.cpp)
target_link_libraries(seal_bench PRIVATE canopy_link)

set(link_tests ${PROJECT_SOURCE_DIR}/tests/receiver/link)
add_executable(riders_bench riders_bench.cpp ${link_tests}/mock_cluster.cpp)
target_include_directories(riders_bench PRIVATE ${link_tests})
target_link_libraries(riders_bench PRIVATE canopy_link)
