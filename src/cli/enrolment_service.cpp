#include "cli/enrolment_service.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <sstream>

#include "daemon/keys/enroller.h"

namespace canopy::cli {
namespace {

constexpr std::size_t kMaxLineBytes = 1024;
// The requests that one read brings share one sync of the disk.
constexpr std::size_t kBatchBytes = 16 << 10;
// An answer may hold a long list, so fewer may have to.
constexpr std::size_t kMostHeldBytes = 16 << 20;
// An idle service must forget yesterday's key too.
constexpr int kIdleMs = 60'000;

std::string answer_to(const std::string& line, daemon::Enroller& enroller) try {
  std::istringstream in(line);
  std::string account;
  std::string role;
  std::string request;
  std::string more;
  if (line.size() > kMaxLineBytes)
    throw InputError(fmt::format("a line has at most {} bytes", kMaxLineBytes));
  if (!(in >> account >> role >> request) || in >> more || (role != "receiver" && role != "guest"))
    throw InputError("a line must have three words: an account, `receiver` or `guest`, and a request");
  const daemon::Enroller::Granted granted =
      enroller.enrol(account, role == "guest" ? link::Role::kGuest : link::Role::kReceiver, request);
  return fmt::format("ok {} {}\n", granted.id, granted.answer);
} catch (const InputError& error) {
  return fmt::format("refused {}\n", error.what());
}

// Empty if nothing has come for a while, and nothing at the end of the input.
std::optional<std::string> read_batch() {
  pollfd input{STDIN_FILENO, POLLIN, 0};
  if (::poll(&input, 1, kIdleMs) <= 0) return "";
  std::string batch(kBatchBytes, '\0');
  const ssize_t size = ::read(STDIN_FILENO, batch.data(), batch.size());
  if (size < 0 && errno != EINTR && errno != EAGAIN) os::fail("cannot read the requests");
  batch.resize(std::max<ssize_t>(size, 0));
  return size == 0 ? std::nullopt : std::optional(batch);
}

}  // namespace

void serve_enrolments(const std::filesystem::path& folder, std::size_t per_account,
                      const std::function<std::uint32_t()>& now_second) {
  daemon::Enroller enroller(folder, per_account, now_second());
  if (const std::size_t damaged = enroller.grants().damaged_bytes(); damaged > 0)
    fmt::print(stderr, "canopy: passed over {} damaged bytes of the grants\n", damaged);
  std::string answers;
  const auto deliver = [&] {
    enroller.commit();
    if (std::fwrite(answers.data(), 1, answers.size(), stdout) != answers.size() || std::fflush(stdout) != 0)
      os::fail("cannot write the answers");
    answers.clear();
  };
  std::string line;
  std::string reported;
  while (const std::optional<std::string> batch = read_batch()) {
    try {
      enroller.refresh(now_second());
      reported.clear();
    } catch (const InputError& error) {
      if (std::exchange(reported, error.what()) != error.what()) fmt::print(stderr, "canopy: {}\n", reported);
    }
    for (const char letter : *batch) {
      if (letter != '\n' && line.size() <= kMaxLineBytes) line += letter;
      if (letter == '\n') answers += answer_to(std::exchange(line, {}), enroller);
      if (answers.size() > kMostHeldBytes) deliver();
    }
    deliver();
  }
  if (!line.empty()) answers = answer_to(line, enroller);
  deliver();
}

}  // namespace canopy::cli
