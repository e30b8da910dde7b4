#include "gnss/rinex_lines.h"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>

#include "gnss/rinex.h"
#include "os/file.h"

namespace canopy::gnss {
namespace {

constexpr std::size_t kFieldWidth = 19;
constexpr std::size_t kLineWidth = 80;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kGzipMark = "\x1F\x8B";
constexpr std::string_view kIndent = "   ";  // of a record's lines after its first

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kSpace) + 1);
}

void require_size(const std::filesystem::path& path, std::uintmax_t bytes) {
  if (bytes <= kMaxRinexBytes) return;
  throw InputError(fmt::format("{}: over the limit of {} MiB", path.string(), kMaxRinexBytes >> 20));
}

// Appends the gzip member that `bytes` starts with, and returns its length. gzread would drop any text after
// it.
std::size_t inflate_member(std::span<char> bytes, std::string& text, const std::filesystem::path& path) {
  constexpr int kGzipWindowBits = MAX_WBITS + 16;
  z_stream stream{};
  if (inflateInit2(&stream, kGzipWindowBits) != Z_OK) throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> ender(&stream, inflateEnd);
  stream.next_in = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_in = bytes.size();
  std::array<char, 1 << 14> chunk;
  for (int status = Z_OK; status != Z_STREAM_END;) {
    stream.next_out = reinterpret_cast<Bytef*>(chunk.data());
    stream.avail_out = chunk.size();
    status = inflate(&stream, Z_NO_FLUSH);
    if (status == Z_BUF_ERROR) throw InputError(fmt::format("{}: the gzip file is cut off", path.string()));
    if (status != Z_OK && status != Z_STREAM_END)
      throw InputError(
          fmt::format("{}: {}", path.string(), stream.msg != nullptr ? stream.msg : zError(status)));
    text.append(chunk.data(), chunk.size() - stream.avail_out);
    require_size(path, text.size());
  }
  return stream.total_in;
}

}  // namespace

// Plain and gzipped files may have been joined in any order.
std::string read_rinex_text(const std::filesystem::path& path) {
  std::error_code shown_by_the_read;
  if (std::filesystem::is_regular_file(path, shown_by_the_read))
    require_size(path, std::filesystem::file_size(path));
  std::string bytes = os::read_file(path, kMaxRinexBytes);
  if (bytes.find(kGzipMark) == std::string::npos) return bytes;
  std::string text;
  for (std::size_t at = 0; at < bytes.size();) {
    const std::size_t member = std::min(bytes.find(kGzipMark, at), bytes.size());
    text.append(bytes, at, member - at);
    if (member == bytes.size()) break;
    // gzip allows zeros after a member.
    at = bytes.find_first_not_of('\0', member + inflate_member(std::span(bytes).subspan(member), text, path));
  }
  require_size(path, text.size());
  return text;
}

RinexLines::RinexLines(std::string_view text, std::string_view name) : rest_(text), name_(name) {}

std::string RinexLines::describe(std::string_view cause) const {
  return fmt::format("{}:{}: {}", name_, line_number_, cause);
}

void RinexLines::fail(std::string_view cause) const { throw InputError(describe(cause)); }

// A file that was joined to one without a last line end starts inside that line.
void RinexLines::take_line() {
  if (line_is_whole_) ++line_number_;
  const auto end = std::ranges::find_if(rest_, [](char letter) { return letter == '\n' || letter == '\r'; });
  line_ = {rest_.begin(), end};
  if (const std::size_t label = line_.find(kRinexVersionLabel, kLabelColumn + 1); label != line_.npos) {
    line_ = line_.substr(0, label - kLabelColumn);
    line_is_whole_ = false;
    rest_.remove_prefix(line_.size());
    if (line_.ends_with(kByteOrderMark)) line_.remove_suffix(kByteOrderMark.size());
    return;
  }
  line_is_whole_ = line_.size() < rest_.size();
  rest_.remove_prefix(line_.size());
  if (rest_.starts_with('\r')) rest_.remove_prefix(1);
  if (rest_.starts_with('\n')) rest_.remove_prefix(1);
  line_ = os::without_byte_order_mark(line_);
}

bool RinexLines::next() {
  while (!rest_.empty()) {
    take_line();
    if (!trimmed(line_).empty()) return true;
  }
  return false;
}

void RinexLines::require_text() const {
  if (line_.find('\0') != line_.npos) fail("the file is damaged: the line holds zero bytes");
}

void RinexLines::skip_record(std::size_t least, std::size_t indent) {
  for (std::size_t count = 0;; ++count) {
    require_text();
    RinexLines ahead = *this;
    if (!ahead.next() || ahead.label() == kRinexVersionLabel) {
      if (count + (record_ends_with_blank_line() ? 1 : 0) < least)
        fail("the file is cut off inside a record");
      if (least > 0 && ends_in_a_field(indent)) fail("the line is cut off");
      return;
    }
    if (!ahead.starts_with(kIndent)) return;
    *this = ahead;
  }
}

void RinexLines::skip_file() {
  for (RinexLines ahead = *this; ahead.next() && ahead.label() != kRinexVersionLabel;) *this = ahead;
}

void RinexLines::continue_record() {
  if (!next()) fail("the file is cut off inside a record");
  if (!line_.starts_with(kIndent)) fail("the record above is cut off: it has too few lines");
}

bool RinexLines::record_ends_with_blank_line() const {
  const std::size_t line_end = rest_.find_first_of("\r\n");
  if (line_end == std::string_view::npos || !trimmed(rest_.substr(0, line_end)).empty()) return false;
  RinexLines ahead = *this;
  return !ahead.next() || !ahead.starts_with(kIndent) || ahead.label() == kRinexVersionLabel;
}

std::string_view RinexLines::columns(std::size_t first, std::size_t width) const {
  return line_.substr(std::min(first, line_.size()), width);
}

std::string_view RinexLines::word(std::size_t first, std::size_t width) const {
  return trimmed(columns(first, width));
}

// A Fortran field: blank is zero, D is an exponent, and an exponent of three digits has no letter.
double RinexLines::number(std::size_t first, std::size_t width) const {
  const std::string_view field = word(first, width);
  if (field.empty()) return 0;
  std::string text(field.substr(field.starts_with('+') ? 1 : 0));
  std::ranges::replace_if(
      text, [](char letter) { return letter == 'D' || letter == 'd' || letter == 'e'; }, 'E');
  const std::size_t sign = text.find_first_of("+-", 1);
  if (sign != std::string::npos && sign + 4 == text.size() && text[sign - 1] != 'E') text.insert(sign, "E");
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const bool underflows = error == std::errc::result_out_of_range && text.find("E-") != std::string::npos;
  if ((error != std::errc() && !underflows) || end != text.data() + text.size() || !std::isfinite(value)) {
    fail(fmt::format("expected a number in columns {} to {}, found \"{}\"", first + 1, first + width, field));
  }
  return value;
}

int RinexLines::bounded(double value, int low, int high, std::string_view what) const {
  if (value < low || value > high) fail(fmt::format("{} is {}, outside {} to {}", what, value, low, high));
  return static_cast<int>(value);
}

// Numbers are right-justified, so a short line has lost digits. Writers may pad a line to its full width.
bool RinexLines::ends_in_a_field(std::size_t indent) const {
  return !line_is_whole_ && (line_.size() < kLineWidth || !line_.ends_with(' ')) &&
         (line_.size() - indent) % kFieldWidth != 0;
}

std::array<double, 4> RinexLines::fields(std::size_t indent, std::size_t required,
                                         std::size_t skipped) const {
  if (line_.size() < indent + required * kFieldWidth || ends_in_a_field(indent)) fail("the line is cut off");
  std::array<double, 4> values{};
  for (std::size_t i = skipped; i < values.size(); ++i)
    values[i] = number(indent + i * kFieldWidth, kFieldWidth);
  return values;
}

}  // namespace canopy::gnss
