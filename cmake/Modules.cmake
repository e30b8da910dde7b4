# Every folder with a CMakeLists.txt under src/, tests/ and bench/ is one target. A module's headers are included
# by its own name, without its layer's: "link/message.h" is in src/receiver.

add_compile_options(-Wall -Wextra -Wshadow -fno-math-errno)
# GCC 12 sees an overlap in every "text" + std::string.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)

function(canopy_add_folders)
  foreach(root ${ARGN})
    file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${root}/*/CMakeLists.txt
                                      ${PROJECT_SOURCE_DIR}/${root}/*/*/CMakeLists.txt)
    foreach(list ${lists})
      get_filename_component(folder ${list} DIRECTORY)
      add_subdirectory(${folder})
    endforeach()
  endforeach()
endfunction()

# canopy_library(NAME [LIBRARIES...]) makes canopy_NAME from every .cpp here and below, but for programs and shared libraries.
function(canopy_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/(main|exports|preload/[^/]*)\\.cpp$")
  get_filename_component(layer ${CMAKE_CURRENT_SOURCE_DIR} DIRECTORY)
  if(sources)
    add_library(canopy_${name} STATIC ${sources})
    set(scope PUBLIC)
    # These layers also go into libcanopy.so. With hidden symbols their calls stay direct, and can be inlined.
    if(layer MATCHES "/src/(common|receiver|host)$")
      set_target_properties(canopy_${name} PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden
                                                      VISIBILITY_INLINES_HIDDEN ON)
    endif()
  else()
    add_library(canopy_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(canopy_${name} ${scope} $<BUILD_INTERFACE:${layer}> $<INSTALL_INTERFACE:include/canopy>)
  target_compile_features(canopy_${name} ${scope} cxx_std_20)
  set_property(GLOBAL APPEND PROPERTY CANOPY_MODULES ${name})
  add_library(Canopy::${name} ALIAS canopy_${name})
  target_link_libraries(canopy_${name} ${scope} ${ARGN})
endfunction()

# canopy_test(NAME [LIBRARIES...]) makes NAME_test from every .cpp here.
function(canopy_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock safeguard_switch ${ARGN})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE CANOPY_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                                  CANOPY_BIN_DIR="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  # CTest starts the costliest first, so the suites with the longest tests do not end a run on a few cores.
  set(longest_last promises device sweep simulation pool)
  list(FIND longest_last ${name} rank)
  math(EXPR cost "${rank} + 1")
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 NO_PRETTY_VALUES TEST_PREFIX ${name}.
                       PROPERTIES COST ${cost})
endfunction()

# Lets a module's tests use tests/support/bad_sector.h.
function(canopy_bad_sectors name)
  target_sources(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/bad_sector.cpp)
  target_link_options(${name}_test PRIVATE -Wl,--wrap=read,--wrap=access)
endfunction()
