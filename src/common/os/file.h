// Whole files.
#pragma once

#include <filesystem>
#include <string>

#include "base/types.h"

namespace canopy::os {

// Throws InputError if the file cannot be read, or is longer than `max_bytes`.
std::string read_file(const std::filesystem::path& file, std::size_t max_bytes);
// Some editors start a text file with one.
constexpr std::string_view without_byte_order_mark(std::string_view text) {
  return text.starts_with("\xEF\xBB\xBF") ? text.substr(3) : text;
}
// Writes over the file. Throws InputError.
void write_file(const std::filesystem::path& file, ByteView bytes);
// For results: a reader, even after a crash, finds the old content or the new, whole. A link is followed, and
// a pipe or device is simply written to. Throws InputError.
void replace_file(const std::filesystem::path& file, std::string_view content);

}  // namespace canopy::os
