#include "daemon/all_clear_writer.h"

#include <fmt/format.h>

#include "bulletin/item.h"
#include "daemon/drafts.h"
#include "daemon/keys/key_file.h"
#include "daemon/keys/succession.h"
#include "daemon/note.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

// A new member list may bring a roll of the keys.
constexpr Epoch kKeyEveryS = 10;

// A slip of the hand must not cost a key or a bulletin.
void require_statement_or_nothing(const std::filesystem::path& file) {
  if (!os::has_content(file)) return;
  try {
    const std::string text = os::read_file(file, bulletin::kMaxFileBytes);
    const std::vector<bulletin::Item> items = bulletin::split_items(Bytes(text.begin(), text.end()));
    if (items.size() == 1 && items.front().label.kind == bulletin::Kind::kAllClear) return;
    throw InputError("it is a bulletin");
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("--all-clear would replace {}, which is no all-clear: {}", file.string(), error.what()));
  }
}

bool is_member_list(const std::filesystem::path& file) try {
  read_member_list(file);
  return true;
} catch (const InputError&) {
  return false;
}

std::string apart_in_words(const hal::Fix& fix, const gnss::Geodetic& place) {
  return fmt::format(". The fix is {:.1f} m from the surveyed place",
                     (gnss::to_ecef(fix.position) - gnss::to_ecef(place)).norm());
}

std::string in_words(const bulletin::AllClear& statement, const hal::Fix& fix) {
  return fmt::format(": {:.1f} m overhead, sloping by {:.2f} m a degree{}", statement.plane[0],
                     statement.plane.tail<2>().norm(), apart_in_words(fix, statement.place));
}

}  // namespace

AllClearWriter::AllClearWriter(const Options& options, std::function<Navigation()> navigation,
                               hal::OutputSink& sink)
    : options_(options),
      navigation_(std::move(navigation)),
      sink_(sink),
      kept_list_(options.data / "members.signer") {
  if (!options.surveyed) return;
  require_statement_or_nothing(options.all_clear);
  const bool has_copy = is_member_list(kept_list_);
  if (has_copy) remember(read_member_list(kept_list_).membership());
  try {
    read_key(list_file());
    keep_list();
  } catch (const InputError& error) {
    // As a running roof keeps its key. A list that can be read has the last word, unless it is outdated.
    if (is_member_list(list_file()) && !why_outdated(read_member_list(list_file()).membership())) throw;
    if (!has_copy && !std::filesystem::exists(list_file())) throw;
    if (has_copy) {
      read_key(kept_list_);
    } else {
      read_key_file(options.signing_key);
    }
    note_old_list(error);
  }
  remove_drafts_of(options.all_clear);
}

std::filesystem::path AllClearWriter::list_file() const {
  return signers_list_file(options_.signing_key, options_.members);
}

std::optional<std::string> AllClearWriter::why_outdated(const link::Membership& list) const {
  const std::vector<Authority> named = read_signers_authorities(options_.signing_key);
  if (named.empty()) return std::nullopt;  // it is no signer's key, which read_key() says
  const std::optional<Authority> signer = newest_signer(named, list);
  // A new key file cannot name a key that the operator has lost, and may come before its list.
  if (!signer && list.generations == generations_ && list.revision >= revision_) return std::nullopt;
  if (!signer)
    return "the member list is signed with no operator's key of this signer's. If it is the operator's, this "
           "signer needs its new key file";
  if (signer_ ? signer_->replaces(*signer) : term_in(replaced_, signer->key) != 0)
    return "the member list is signed only with an operator's key that has been replaced";
  if (signer_ && signer_->key == signer->key && list.revision < revision_)
    return fmt::format("the member list is older than revision {}, which is in use", revision_);
  return std::nullopt;
}

void AllClearWriter::remember(const link::Membership& list) {
  const std::vector<Authority> named = read_signers_authorities(options_.signing_key);
  revision_ = list.revision;
  issuer_ = list.generations.back().issuer;
  generations_ = list.generations;
  signer_ = newest_signer(named, list);
  const auto is_named = [&](const link::Generation& generation) {
    return std::ranges::count(named, generation.issuer, &Authority::key) > 0;
  };
  replaced_ = std::ranges::any_of(list.generations, is_named) ? std::vector<link::Term>() : list.terms;
}

void AllClearWriter::read_key(const std::filesystem::path& members) {
  link::SigningKey key = read_signing_key(options_.signing_key, members);
  if (key.role != link::Role::kAllClear) {
    throw InputError(
        fmt::format("{} has the role {}. --all-clear needs a key from `canopy keys certify --role all-clear`",
                    options_.signing_key.string(), link::role_name(key.role)));
  }
  const link::Membership list = read_signers_list(options_.signing_key, members).membership();
  if (const std::optional<std::string> why = why_outdated(list)) throw InputError(*why);
  const std::optional<KeyEnd> end = end_of(key, list);
  if (end && !key_end_) note(end->in_words());
  key_end_ = end;
  is_list_old_ = end.has_value();
  key_ = std::move(key);
  remember(list);
}

void AllClearWriter::renew_key() try {
  read_key(list_file());
  keep_list();
} catch (const InputError& error) {
  note_old_list(error);
}

void AllClearWriter::note_old_list(const InputError& error) {
  if (is_list_old_.exchange(true)) return;
  note(fmt::format(
      "{}. {}", error.what(),
      key_.identities.empty() ? "This roof signs nothing until that is mended" : "The key in use stays"));
}

// The list may be replaced at any moment, so the copy itself is checked. After a failure, the next renewal
// tries again.
void AllClearWriter::keep_list() {
  if (kept_ == std::pair(issuer_, revision_)) return;
  const std::filesystem::path draft = kept_list_.string() + ".new";
  std::error_code ignored;
  if (std::filesystem::copy_file(list_file(), draft, std::filesystem::copy_options::overwrite_existing,
                                 ignored) &&
      is_member_list(draft) && !why_outdated(read_member_list(draft).membership()) &&
      os::rename_durably(draft, kept_list_))
    kept_ = {issuer_, revision_};
}

void AllClearWriter::emit(const hal::Output& output, LocalNs due) {
  sink_.emit(output, due);
  if (!options_.surveyed || !surveyed::is_due(output.epoch)) return;
  if (writing_.valid() && writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
  if (const Navigation navigation = navigation_())
    writing_ = std::async(std::launch::async, [this, output, navigation] { write(output, *navigation); });
}

void AllClearWriter::write(const hal::Output& output, const gnss::NavigationData& navigation) try {
  if (std::abs(output.epoch - key_read_in_) >= kKeyEveryS) {
    renew_key();
    key_read_in_ = output.epoch;
  }
  if (key_.identities.empty()) return;
  const std::optional<bulletin::AllClear> statement =
      surveyed::measure_ionosphere(output, *options_.surveyed, navigation);
  if (!statement && output.status == hal::Status::kFix) {
    return report(
        "signing nothing, for too few strong satellites, a reflection, a storm's edge or a wrong --surveyed",
        apart_in_words(output.fix, *options_.surveyed));
  }
  if (!statement)
    return report("signing no all-clear: that takes a fix from enough satellites under the open sky");
  if (key_end_) key_end_->require_valid_at(output.epoch);
  const Bytes item = surveyed::sign_statement(*statement, output.epoch, key_);
  os::replace_file(options_.all_clear, std::string(item.begin(), item.end()));
  if (!surveyed::is_of_use(*statement)) {
    return report(
        "signing all-clears that are too vague for devices to use. It takes three satellite systems, and "
        "Galileo needs --galileo-codes",
        in_words(*statement, output.fix));
  }
  ++statements_;
  report(statement->is_clear ? "signing all-clears"
                             : "signing warnings, for a storm, a wrong satellite or a wrong --surveyed",
         in_words(*statement, output.fix));
} catch (const InputError& error) {
  report(std::string("signing no all-clear: ") + error.what());
}

void AllClearWriter::report(const std::string& state, const std::string& detail) {
  if (state != reported_) note(state + detail);
  reported_ = state;
}

}  // namespace canopy::daemon
