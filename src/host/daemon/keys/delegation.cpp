// The part of KeyFolder that keeps the ledger.
#include <fmt/core.h>

#include "daemon/keys/enroller.h"
#include "daemon/keys/key_folder.h"
#include "daemon/keys/record_text.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kEveryone = 0644;
// A service holds a bit for each.
constexpr std::uint32_t kMostIdsOfARole = 1U << 24;
// The ids above these stand for groups of the link's own.
constexpr DeviceId kHighestRiderId = 4'000'000'000;

void require_limits(const link::Delegation& wish, std::size_t days) {
  if (wish.receivers.size() == 0 && wish.guests.size() == 0)
    throw InputError("give the ids that it may grant, with --receivers or --guests");
  for (const link::IdRange& range : {wish.receivers, wish.guests}) {
    if (range.size() > kMostIdsOfARole || range.last > kHighestRiderId) {
      throw InputError(fmt::format("an enrolment key grants at most {} ids of a role, and none above {}",
                                   kMostIdsOfARole, kHighestRiderId));
    }
  }
  if (wish.receivers.overlaps(wish.guests) || wish.covers(wish.enroller))
    throw InputError("the ids of the receivers, of the guests and of the enrolment key must all differ");
  if (days == 0 || wish.valid_days == 0 || std::max<std::size_t>(days, wish.valid_days) > link::kMostDays)
    throw InputError(fmt::format("an enrolment key and a card each last from 1 to {} days", link::kMostDays));
}

// A later key may take over the ids of an earlier one, so that its riders keep them.
void require_same_roles(const link::Delegation& wish, const link::Delegation& earlier) {
  if (wish.receivers.overlaps(earlier.guests) || wish.guests.overlaps(earlier.receivers) ||
      earlier.covers(wish.enroller)) {
    throw InputError(
        fmt::format("enrolment key {} grants some of these ids another role, and a role never changes",
                    earlier.enroller));
  }
}

}  // namespace

void KeyFolder::read_ledger() {
  if (!fs::exists(ledger_file())) return;
  signed_ledger_ = daemon::read_ledger(ledger_file()).ledger;
  if (signed_ledger_->has_unknown_entries())
    throw InputError(ledger_file().string() + " is from a later release. Upgrade this one to add to it");
  if (!holds(signed_ledger_->seal().signers.back())) {
    throw InputError(
        ledger_file().string() +
        " was signed with an operator's key that the folder lacks. Move it elsewhere, and name it "
        "to `canopy keys reconcile`");
  }
  ledger_.emplace(*signed_ledger_);
}

bool KeyFolder::is_riders(DeviceId id) const { return signed_ledger_ && signed_ledger_->role_of(id); }

// It comes before the list, so that no list ever names an enrolment key, or revokes an id, that it lacks.
void KeyFolder::draft_ledger(Drafts& drafts) {
  if (!ledger_) {
    if (ids_by_role(membership_.roles).contains(link::Role::kEnroller)) {
      throw InputError(ledger_file().string() +
                       " is missing. Name a service's ledger, or a device's members.ledger, to `canopy keys "
                       "reconcile`");
    }
    return;
  }
  ledger_->revoke(membership_.revoked);
  std::vector<link::NetworkKey> keys;
  for (const link::Generation& generation : membership_.generations) {
    if (holds(generation.issuer)) keys.push_back(link::key_of(generation, keys_));
  }
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  const link::HeldLedger held = ledger_->sign(keys);
  for (const link::Delegation& delegation : held.ledger->delegations()) {
    const DeviceId id = delegation.enroller;
    if (std::ranges::binary_search(held.ledger->revoked(), id) && !held.ledger->cuts().contains(id)) {
      throw InputError(
          fmt::format("enrolment key {0} is revoked, but no file says from when. Name a device's record too, "
                      "or first run "
                      "`canopy keys revoke FOLDER {0} --from TIME`",
                      id));
    }
  }
  std::vector<link::DeviceKey> readers;
  for (const DeviceId id : without(membership_.members, held.ledger->revoked()))
    readers.push_back({id, {}, link::device_secret(keys.back(), id)});
  drafts.add(ledger_file(), ledger_text(held, readers), kEveryone, Drafts::Sync::kYes);
  signed_ledger_ = held.ledger;
}

void KeyFolder::cut_enrollers(std::span<const DeviceId> ids, std::optional<std::uint32_t> from_second) {
  Ids enrollers;
  if (signed_ledger_) {
    for (const link::Delegation& delegation : signed_ledger_->delegations())
      enrollers = united(enrollers, common(ids, {&delegation.enroller, 1}));
  }
  if (from_second && enrollers.empty()) throw InputError("--from is only for an enrolment key");
  // The thief has the keys of all days from the theft on.
  if (from_second > now_second_) throw InputError("--from must not lie in the future");
  for (const DeviceId id : enrollers) {
    if (ledger_ && (from_second || !signed_ledger_->cuts().contains(id)))
      ledger_->cut(id, link::day_of(from_second.value_or(0)));
  }
}

std::vector<fs::path> KeyFolder::without_ledgers(std::span<const fs::path> files,
                                                 std::vector<link::HeldLedger>& ledgers, link::Cuts& cuts) {
  std::vector<fs::path> others;
  for (const fs::path& file : files) {
    const std::string content = os::read_file(file, link::kMaxMemberListBytes);
    if (content.starts_with(kLedgerMagic)) {
      ledgers.push_back(parse_ledger(content, file));
      continue;
    }
    others.push_back(file);
    try {
      if (content.starts_with('{')) link::merge_cuts(cuts, parse_record(content, {}).cuts);
    } catch (const InputError&) {
      continue;  // read_accounts() says what is wrong with it
    }
  }
  return others;
}

// A replaced key may have been stolen, so its ledger adds only what it revokes.
void KeyFolder::learn_ledgers(std::span<const link::HeldLedger> ledgers, link::Cuts cuts,
                              const link::PublicKey& newest) {
  for (const link::HeldLedger& held : ledgers) {
    const link::Ledger& ledger = *held.ledger;
    const std::vector<link::PublicKey>& signers = ledger.seal().signers;
    if (std::ranges::none_of(signers, [&](const link::PublicKey& key) { return term_of(key) != 0; })) {
      throw InputError(
          "a ledger names none of this folder's keys. If it is from one of this network's devices, name that "
          "device's record too");
    }
    if (ledger.has_unknown_entries()) throw InputError("a ledger is from a later release. Upgrade this one");
    link::LedgerDraft& own = ledger_ ? *ledger_ : ledger_.emplace();
    if (std::ranges::any_of(signers,
                            [&](const link::PublicKey& key) { return term_of(key) >= term_of(newest); }))
      own.merge(ledger);
    own.revoke(ledger.revoked());
    link::merge_cuts(cuts, ledger.cuts());
    membership_.revoked = united(membership_.revoked, common(membership_.members, ledger.revoked()));
    membership_.members = without(membership_.members, ledger.revoked());
  }
  if (!ledger_) return;
  for (const auto& [enroller, day] : cuts) ledger_->cut(enroller, day);
}

void KeyFolder::delegate(link::Delegation wish, std::size_t days, const fs::path& service) {
  require_limits(wish, days);
  const DeviceId id = wish.enroller;
  for (const Ids* ids : {&membership_.members, &membership_.revoked}) {
    const auto listed =
        std::ranges::find_if(*ids, [&](DeviceId one) { return wish.covers(one) && !is_riders(one); });
    if (listed != ids->end())
      throw InputError(fmt::format("id {} is in the member list, so no enrolment key may grant it", *listed));
  }
  std::optional<link::Delegation> made;
  bool has_new_ids = true;
  if (signed_ledger_) {
    for (const link::Delegation& earlier : signed_ledger_->delegations()) {
      require_same_roles(wish, earlier);
      has_new_ids &= !wish.receivers.overlaps(earlier.receivers) && !wish.guests.overlaps(earlier.guests);
      if (earlier.enroller == id) made = earlier;
    }
  }
  wish.first_day = made ? made->first_day : link::day_of(now_second_);
  const auto secret_from = [&](const link::NetworkKey& key) {
    return link::first_day_secret(key, id, wish.first_day);
  };
  // The same command again only writes the service's files.
  const auto key = std::ranges::find_if(keys_, [&](const link::NetworkKey& one) {
    return made ? link::day_signer(secret_from(one)).public_key() == made->day_keys.at(0)
                : link::issuer_of(one).public_key() == membership_.generations.back().issuer;
  });
  link::Secret secret = key == keys_.end() ? link::Secret{} : secret_from(*key);
  const link::Secret first_secret = secret;
  for (; wish.day_keys.size() < days; secret = link::later_day_secret(secret, 1))
    wish.day_keys.push_back(link::day_signer(secret).public_key());
  if (key == keys_.end() || (made && made != wish))
    throw InputError(
        fmt::format("enrolment key {} was made with other limits or a lost key. Use a new id", id));

  make_private_folder(service);
  if (fs::equivalent(service, folder_)) throw InputError("the service needs a folder of its own");
  prepare_service(service, has_new_ids);
  if (!ledger_ && !ids_by_role(membership_.roles).contains(link::Role::kEnroller)) ledger_.emplace();
  if (ledger_) ledger_->delegate(wish);
  is_ledger_due_ = true;
  certify({&id, 1}, link::Role::kEnroller);
  const std::size_t passed =
      std::clamp<int>(link::day_of(now_second_) - wish.first_day, 0, static_cast<int>(days) - 1);
  furnish_service(
      service, folder_,
      {id, static_cast<link::Day>(wish.first_day + passed), link::later_day_secret(first_secret, passed)});
}

}  // namespace canopy::daemon
