// Whole files.
#pragma once

#include <filesystem>
#include <string>

#include "base/types.h"
#include "os/descriptor.h"

namespace canopy::os {

// Throws InputError if the file cannot be read, or is longer than `max_bytes`.
std::string read_file(const std::filesystem::path& file, std::size_t max_bytes);
// Some editors start a text file with one.
constexpr std::string_view without_byte_order_mark(std::string_view text) {
  return text.starts_with("\xEF\xBB\xBF") ? text.substr(3) : text;
}
// Writes over the file. Throws InputError.
void write_file(const std::filesystem::path& file, ByteView bytes);
// Renames a file, and returns once the new name would survive a power cut. The file's content must have been
// synced. False, with errno set, if that fails.
bool rename_durably(const std::filesystem::path& from, const std::filesystem::path& to);
// Makes the name of a file or folder survive a power cut. False, with errno set, if that fails.
bool sync_name(const std::filesystem::path& file);
// For results: a reader, even after a crash, finds the old content or the new, whole. A link is followed, and
// a pipe or device is simply written to. Throws InputError.
void replace_file(const std::filesystem::path& file, std::string_view content);
// Whether the name is taken by a file with content, which writing there would destroy.
bool has_content(const std::filesystem::path& file);
// For a result that is about to be written. Throws InputError if the file has content and lacks `mark`, which
// every earlier result of that `kind` holds.
void require_replaceable(const std::filesystem::path& file, std::string_view mark, std::string_view kind);
// Takes from other users any right that they have to an open regular file.
void close_to_others(const Descriptor& file);
// Cuts a text file before its first line that a crash has torn. Throws InputError.
void keep_whole_lines(const std::filesystem::path& file);

}  // namespace canopy::os
