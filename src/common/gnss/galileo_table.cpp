// The text form of Galileo's codes.
#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "gnss/codes.h"
#include "os/file.h"

namespace canopy::gnss {
namespace {

constexpr const Signal& kSignal = signal_of(System::kGalileo);
constexpr std::size_t kMaxTableBytes = 1 << 20;  // a table takes a tenth of this
constexpr std::string_view kDigits = "0123456789ABCDEF";
constexpr std::uint8_t kNoDigit = 16;
constexpr auto kDigitValues = [] {
  std::array<std::uint8_t, 256> values{};
  for (std::size_t letter = 0; letter < values.size(); ++letter)
    values[letter] = std::min<std::size_t>(kDigits.find(static_cast<char>(letter)), kNoDigit);
  return values;
}();

unsigned digit_value(unsigned char letter) { return kDigitValues[letter]; }

std::string hex_text(const Code& code) {
  std::string text;
  for (int first = 0; first < code.size(); first += 4) {
    std::size_t digit = 0;
    for (int chip = first; chip < first + 4; ++chip)
      digit = 2 * digit + (chip < code.size() && code.bit(chip) ? 1 : 0);
    text += kDigits[digit];
  }
  return text;
}

std::string secondary_text() { return fmt::format("{:07X}", kGalileoSecondary << 3); }

// Throws InputError, without the line's place.
void read_line(const std::string& line, GalileoTable& table) {
  std::istringstream words(line);
  std::string component;
  std::string hex;
  int prn = 0;
  if (!(words >> component) || component.starts_with('#')) return;
  if (!(words >> prn >> hex) || (component != "E1B" && component != "E1C" && component != "CS25")) {
    throw InputError("expected E1B, E1C or CS25, then a PRN and the chips in hexadecimal");
  }
  std::ranges::transform(hex, hex.begin(), [](unsigned char letter) { return std::toupper(letter); });
  if (component == "CS25") {
    if (hex != secondary_text()) throw InputError("CS25 is not the standard's " + secondary_text());
    return;
  }
  if (prn < 1 || prn > kSignal.max_prn)
    throw InputError(fmt::format("the PRN is {}, outside 1 to {}", prn, kSignal.max_prn));
  if (std::ssize(hex) != kSignal.code_chips / 4 || std::ranges::count(hex, kNoDigit, digit_value) > 0) {
    throw InputError(fmt::format("a code is {} hexadecimal digits", kSignal.code_chips / 4));
  }
  Code& code = (component == "E1B" ? table.data : table.pilot)[prn - 1];
  if (code.size() != 0) throw InputError(fmt::format("{} {} is given twice", component, prn));
  code =
      Code(kSignal.code_chips, [&](int chip) { return (digit_value(hex[chip / 4]) & 8U >> chip % 4) != 0; });
}

}  // namespace

GalileoTable parse_galileo_codes(std::string_view text, std::string_view name) {
  GalileoTable table{std::vector<Code>(kSignal.max_prn), std::vector<Code>(kSignal.max_prn)};
  text = os::without_byte_order_mark(text);
  for (int number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    try {
      read_line(std::string(line), table);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", name, number, error.what()));
    }
  }
  for (int prn = 1; prn <= kSignal.max_prn; ++prn) {
    if (table.data[prn - 1].size() != 0 && table.pilot[prn - 1].size() != 0) continue;
    throw InputError(
        fmt::format("{}: a table of Galileo's codes has E1B and E1C for PRN 1 to {}, and {} lacks one", name,
                    kSignal.max_prn, prn));
  }
  return table;
}

CodeBook read_galileo_codes(const std::filesystem::path& path) {
  return CodeBook(parse_galileo_codes(os::read_file(path, kMaxTableBytes), path.string()));
}

std::string to_text(const GalileoTable& table) {
  std::string text = "# Galileo E1: the component, the PRN, and the chips in hexadecimal.\n";
  const auto add = [&](std::string_view component, const std::vector<Code>& codes) {
    for (std::size_t k = 0; k < codes.size(); ++k)
      text += fmt::format("{} {} {}\n", component, k + 1, hex_text(codes[k]));
  };
  add("E1B", table.data);
  add("E1C", table.pilot);
  return text + "CS25 0 " + secondary_text() + "\n";
}

}  // namespace canopy::gnss
