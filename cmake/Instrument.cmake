# The instrumented builds that ./test makes beside the ordinary one.

set(CANOPY_INSTRUMENT "" CACHE STRING "Empty, `sanitize` for ASan and UBSan, or `fuzz` for those and libFuzzer")

if(CANOPY_INSTRUMENT)
  # Assertions stay on, the standard library's too.
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS")
  set(sanitizers -fsanitize=address,undefined,float-cast-overflow -fno-sanitize-recover=all)
  add_compile_options(${sanitizers})
  add_link_options(${sanitizers})
  # GCC gives false warnings of this kind in instrumented code. The ordinary build keeps them on.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
endif()
if(CANOPY_INSTRUMENT STREQUAL "fuzz")
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

# canopy_kernels(FILES...) names a module's SIMD code. To see a vector used after its scope, ASan keeps each one in
# memory, which makes a daemon three times slower and too slow for its deadlines. Every other check stays on.
function(canopy_kernels)
  if(CANOPY_INSTRUMENT)
    file(GLOB files ${ARGN})
    set_source_files_properties(${files} PROPERTIES COMPILE_OPTIONS "-O2;-fno-sanitize-address-use-after-scope")
  endif()
endfunction()

set(CANOPY_FUZZ_S 15 CACHE STRING "Seconds that the test of each fuzzer runs for")
add_custom_target(fuzzers)

# canopy_fuzzer(NAME [LIBRARIES...]) makes NAME_fuzz from NAME_fuzz.cpp, and a test that runs it from the inputs
# in seeds/NAME. Other builds only compile it.
function(canopy_fuzzer name)
  if(CANOPY_INSTRUMENT STREQUAL "fuzz")
    add_executable(${name}_fuzz ${name}_fuzz.cpp)
    target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name}_fuzz)
    set(corpus ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    file(MAKE_DIRECTORY ${corpus})
    file(GLOB seeds LIST_DIRECTORIES true seeds/${name})
    add_test(NAME fuzz.${name} COMMAND ${name}_fuzz -max_total_time=${CANOPY_FUZZ_S} -timeout=20 -verbosity=0
                                       ${corpus} ${seeds})
  else()
    add_library(${name}_fuzz OBJECT ${name}_fuzz.cpp)
  endif()
  target_link_libraries(${name}_fuzz PRIVATE ${ARGN})
endfunction()
