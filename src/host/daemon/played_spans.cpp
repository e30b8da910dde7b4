#include "daemon/played_spans.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <sstream>

#include "daemon/note.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

constexpr std::size_t kMostBytes = 16 << 20;
constexpr Epoch kLongestPlayS = 366L * 86'400;

}  // namespace

PlayedSpans::PlayedSpans(const std::filesystem::path& data, const hal::GridLog& log)
    : file_(data / "played.txt") {
  try {
    if (os::has_content(file_)) read();
  } catch (const InputError& error) {
    is_whole_ = false;
    note(fmt::format("{}. Until it is mended or deleted, a recording may be answered twice", error.what()));
  }
  if (spans_.empty() || !spans_.back().is_open) return;
  // The log held none of these epochs before that play.
  Span& last = spans_.back();
  while (last.end > last.first && !log.held_at_open(last.end - 1)) --last.end;
  last.is_open = false;
  write(spans_);
}

void PlayedSpans::read() {
  std::istringstream text(os::read_file(file_, kMostBytes));
  while (text >> std::ws && !text.eof()) {
    Span span;
    std::string state;
    if (!(text >> span.first >> span.end >> state) || span.first < 0 || span.end < span.first ||
        span.end - span.first > kLongestPlayS)
      throw InputError(fmt::format("line {} of {} is damaged", spans_.size() + 1, file_.string()));
    span.is_open = state == "open";
    spans_.push_back(span);
  }
}

void PlayedSpans::write(std::span<const Span> spans) const {
  if (!is_whole_) return;
  std::string text;
  for (const auto& [first, end, is_open] : spans)
    text += fmt::format("{} {} {}\n", first, end, is_open ? "open" : "ended");
  try {
    os::replace_file(file_, text);
    ::chmod(file_.c_str(), S_IRUSR | S_IWUSR);
  } catch (const InputError& error) {
    note(error.what());
  }
}

bool PlayedSpans::holds(Epoch epoch) const {
  return std::ranges::any_of(spans_,
                             [&](const Span& span) { return epoch >= span.first && epoch < span.end; });
}

void PlayedSpans::begin(Epoch first, Epoch end) {
  std::vector<Span> spans = spans_;
  spans.push_back({first, std::clamp(end, first, first + kLongestPlayS), true});
  writing_ = std::async(std::launch::async, [this, spans = std::move(spans)] { write(spans); });
}

}  // namespace canopy::daemon
