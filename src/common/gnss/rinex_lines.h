// The lines and fixed-width fields of a RINEX file.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <string_view>

namespace canopy::gnss {

// Of a file's first line.
inline constexpr std::string_view kRinexVersionLabel = "RINEX VERSION / TYPE";

// The file's text, gzipped or not. Throws InputError.
std::string read_rinex_text(const std::filesystem::path& path);

// A cursor on one line. Every failure is an InputError that names the line.
class RinexLines {
 public:
  // `name` stands for the text in messages.
  RinexLines(std::string_view text, std::string_view name);

  // Skips blank lines. False at the end.
  bool next();
  // Moves to a record's next line, which must be there.
  void continue_record();
  // Whether a whole blank line comes next, and after it no more of the record.
  bool record_ends_with_blank_line() const;
  // Passes over the rest of a record that is not read. The last record of a file must have `least` more
  // lines, and end with a whole field.
  void skip_record(std::size_t least, std::size_t indent);
  // Passes over the lines before the next file that is joined to this one.
  void skip_file();
  // The file's name, the line's number and the cause.
  std::string describe(std::string_view cause) const;
  [[noreturn]] void fail(std::string_view cause) const;

  bool starts_with(std::string_view text) const { return line_.starts_with(text); }
  std::string_view columns(std::size_t first, std::size_t width) const;
  // The same without the space around it.
  std::string_view word(std::size_t first, std::size_t width) const;
  // What a header line holds.
  std::string_view label() const { return word(kLabelColumn, 20); }
  double number(std::size_t first, std::size_t width) const;
  int bounded(double value, int low, int high, std::string_view what) const;
  // The four fields of a record's line, of which the first `required` must be there and the first `skipped`
  // are not read.
  std::array<double, 4> fields(std::size_t indent, std::size_t required, std::size_t skipped = 0) const;

 private:
  static constexpr std::size_t kLabelColumn = 60;

  void take_line();
  void require_text() const;
  bool ends_in_a_field(std::size_t indent) const;

  std::string_view rest_;
  std::string_view name_;
  std::string_view line_;
  bool line_is_whole_ = true;  // a newline ends it
  int line_number_ = 0;
};

}  // namespace canopy::gnss
