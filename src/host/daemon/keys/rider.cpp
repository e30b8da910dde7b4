#include "daemon/keys/rider.h"

#include "daemon/keys/enrolment_words.h"
#include "daemon/keys/ledger_file.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kEveryone = 0644;
// A list from a restored backup may lack the generation that the device has to use until its roll.
constexpr std::size_t kMostGroupKeys = 4;

// A file that is lost or damaged comes again with the answer.
template <typename Read>
auto if_sound(Read read) -> std::optional<decltype(read())> {
  try {
    return read();
  } catch (const InputError&) {
    return std::nullopt;
  }
}

// All that the rider has so far.
struct Rider {
  explicit Rider(const fs::path& key)
      : list_file(key.parent_path() / kMemberListName),
        ledger_file(key.parent_path() / kLedgerName),
        list(if_sound([&] { return read_member_list(list_file); })),
        ledger(if_sound([&] { return read_ledger(ledger_file).ledger; }).value_or(nullptr)) {
    if (const std::optional<link::Secret> waiting = read_waiting_secret(key)) {
      secret = *waiting;
      return;
    }
    const KeyFile content = read_key_file(key);
    const auto* own = std::get_if<DeviceKeys>(&content);
    if (own == nullptr || !own->enrolment)
      throw InputError(key.string() + " is a key that the operator has made. Name a new file for a rider's");
    keys = *own;
    secret = own->keys.back().secret;
  }

  link::Signer identity() const { return link::identity_of(secret, 0); }

  fs::path list_file;
  fs::path ledger_file;
  std::optional<link::MemberList> list;
  std::shared_ptr<const link::Ledger> ledger;
  link::Secret secret{};
  std::optional<DeviceKeys> keys;  // once it is enrolled
};

DeviceKeys keys_from(const Answer& answer, const Rider& rider) {
  DeviceKeys keys{{}, answer.authorities, link::derive(rider.secret, "locker  ", 0), answer.enrolment};
  for (const Authority& authority : answer.authorities)
    keys.keys.push_back({answer.id, authority.key, rider.secret});
  if (!rider.keys || !rider.keys->enrolment) return keys;
  const Authority& held = rider.keys->authorities.back();
  if (!held.shares_network_with(answer.authorities.back()))
    throw InputError("the answer is from another network. To move the device, give it a new key file");
  if (held.replaces(answer.authorities.back()))
    throw InputError("the service has an operator's key that has been replaced, and needs its new files");
  auto groups = rider.keys->enrolment->group_keys;
  std::erase_if(groups,
                [&](const auto& one) { return std::ranges::count(answer.enrolment.group_keys, one) > 0; });
  groups.insert(groups.end(), answer.enrolment.group_keys.begin(), answer.enrolment.group_keys.end());
  if (groups.size() > kMostGroupKeys) groups.erase(groups.begin(), groups.end() - kMostGroupKeys);
  keys.enrolment = {answer.enrolment.card, std::move(groups)};
  return keys;
}

link::HeldLedger ledger_from(const Answer& answer, const Rider& rider) {
  const ByteView own = rider.ledger ? rider.ledger->entries() : ByteView();
  Bytes entries;
  ByteWriter(entries).put_bytes(own.first(std::min<std::size_t>(answer.offset, own.size())));
  ByteWriter(entries).put_bytes(answer.entries);
  const auto ledger = if_sound([&] { return std::make_shared<const link::Ledger>(answer.seal, entries); });
  if (!ledger || !(*ledger)->is_key(answer.ledger_key) || !answer.seal.names(answer.authorities.back().key))
    throw InputError("the answer is damaged, or the ledger has changed since the request. Ask again");
  return {*ledger, answer.ledger_key};
}

// A daemon would refuse to go back to the other.
bool is_later(const link::Membership& list, const link::Membership& other) {
  return list.generations.back().issuer == other.generations.back().issuer && list.revision > other.revision;
}

}  // namespace

std::string enrolment_request(const fs::path& key) {
  std::error_code shown_by_the_write;
  if (!fs::exists(key, shown_by_the_write)) {
    fs::create_directories(key.parent_path(), shown_by_the_write);
    write_waiting_secret(key, link::random_secret());
  }
  const Rider rider(key);
  return request_word({rider.identity().public_key(),
                       rider.ledger ? rider.ledger->seal().mark() : link::mark_of({}),
                       rider.list ? tag_of(*rider.list) : 0});
}

Enrolled accept_enrolment(const fs::path& key, std::string_view word) {
  const Rider rider(key);
  const Answer answer = parse_answer(word, rider.identity());
  const DeviceKeys keys = keys_from(answer, rider);
  const link::HeldLedger held = ledger_from(answer, rider);
  const link::Card& card = answer.enrolment.card;
  const link::Delegation* grantor = held.ledger->grantor_of(answer.id, card, held.ledger->cuts());
  if (grantor == nullptr) throw InputError("no enrolment key of the operator's has signed the answer's card");
  const std::optional<link::MemberList> list =
      answer.list.empty() ? rider.list : if_sound([&] { return link::MemberList(answer.list); });
  if (!list || !list->is_issued_by(answer.authorities.back().key))
    throw InputError("the answer is damaged, or the member list has changed since the request. Ask again");

  Drafts drafts;
  const bool is_service_behind =
      rider.ledger && rider.ledger->includes(*held.ledger) && !held.ledger->includes(*rider.ledger);
  if (!is_service_behind) {
    drafts.add(rider.ledger_file, ledger_text(held, std::span(keys.keys).first(1)), kEveryone,
               Drafts::Sync::kYes);
  }
  if (!answer.list.empty() && !(rider.list && is_later(rider.list->membership(), list->membership())))
    draft_member_list(drafts, rider.list_file, answer.list);
  // The key file holds the only copy of the secret.
  draft_device_keys(drafts, key, keys, Drafts::Sync::kYes);
  drafts.commit();
  return {answer.id, held.ledger->role_of(answer.id).value_or(link::Role::kGuest), grantor->end_of(card.day)};
}

}  // namespace canopy::daemon
