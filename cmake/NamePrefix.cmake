# Runs while installing, since only then is the prefix known. Writes the files that name it into `binary`.
get_filename_component(prefix "${CMAKE_INSTALL_PREFIX}" ABSOLUTE)

file(READ "${source}/packaging/canopyd.service" unit)
string(REPLACE /usr/bin/canopyd "${prefix}/bin/canopyd" unit "${unit}")
file(WRITE "${binary}/canopyd.service" "${unit}")

# The README's first commands are for a checkout.
file(READ "${source}/README.md" readme)
file(READ "${source}/packaging/installed-start.md" start)
string(CONFIGURE "${start}" start @ONLY)
string(REGEX MATCH "<!-- An installation has.*<!-- End of what is replaced. -->\n" checkout "${readme}")
string(REPLACE "${checkout}" "${start}" readme "${readme}")
file(WRITE "${binary}/README.md" "${readme}")
