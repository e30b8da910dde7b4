# Writes the release and the checkout's commit into OUTPUT, and leaves the file alone if they are the same.
execute_process(COMMAND git describe --always --dirty --abbrev=12 --exclude=*
                WORKING_DIRECTORY ${SOURCE} OUTPUT_VARIABLE commit
                OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
if(NOT commit)
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT "namespace canopy::daemon {
const char* built_commit() { return \"${commit}\"; }
const char* built_version() { return \"${RELEASE}+${commit}\"; }
}
")
