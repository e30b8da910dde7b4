#include "daemon/keys/list_record.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/invariant.h"
#include "daemon/keys/succession.h"

namespace canopy::daemon {
namespace {

constexpr const char* kReconcile =
    ". If it is the operator's latest, give `canopy keys reconcile` this device's record";
constexpr const char* kMigrate = "`canopy keys migrate FOLDER`";

// Two accounts of one key. A key file of an earlier release has no term, and a new one lacks the earlier keys
// that the operator has lost.
Authority fuller(Authority a, Authority b) {
  if (std::pair(b.term, b.after.size()) > std::pair(a.term, a.after.size())) std::swap(a, b);
  for (const link::PublicKey& key : b.after) {
    if (std::ranges::count(a.after, key) == 0) a.after.push_back(key);
  }
  return a;
}

// Generation 0 is in every list's past.
Ids left_behind_by(const Summary& list, const std::optional<Summary>& before) {
  // A record of an earlier release lacks the list's first generation, which may still be in force.
  if (list.generations.empty() ||
      (list.generations.size() == 1 && list.generations[0].number < link::kLeastDrawnNumber))
    return {};
  Ids left = united(list.past.numbers, std::array{0U});
  if (before) {
    for (const link::Generation& generation : before->generations)
      left = united(left, {&generation.number, 1});
  }
  for (const link::Generation& generation : list.generations) std::erase(left, generation.number);
  return without(left, list.disputed);
}

// A thief of the key can give its list any revision, so only a later key can postpone the end.
bool knows_better(const Summary& list, const link::PublicKey& issuer, const End& end) {
  return end.revision <= list.revision && list.signer.key != issuer;
}

// To a list of the same operator's key as the last.
std::string objection_within_term(const Summary& last, const Offer& offer) {
  const link::Membership& list = offer.membership;
  if (offer.digest == last.digest) return {};
  if (list.revision < last.revision)
    return fmt::format("is revision {}, older than revision {}", list.revision, last.revision);
  const Forgotten forgotten = last.forgotten_by(list);
  if (!forgotten.revocations.empty())
    return "has forgotten the revocation of " + first_few(forgotten.revocations);
  if (forgotten.roll)
    return fmt::format("has forgotten the roll to generation {}", last.generations.back().number);
  if (!forgotten.members.empty())
    return "has forgotten devices that were certified: " + first_few(forgotten.members);
  if (!forgotten.roles.empty()) {
    const DeviceId id = forgotten.roles.front();
    return fmt::format("has forgotten that device {} has the role {}", id,
                       role_name(role_of(roles_in(last.roles), id)));
  }
  if (list.revision == last.revision && !last.digest.empty())
    return fmt::format("is not the list of revision {} that this device has taken", last.revision);
  return {};
}

}  // namespace

Forgotten Summary::forgotten_by(const link::Membership& list) const {
  const Ids known = ids_in(ids);
  Ids changed = without(common(list.members, known), revoked);
  const link::Roles held = roles_in(roles);
  std::erase_if(changed, [&](DeviceId id) { return role_of(list.roles, id) == role_of(held, id); });
  return {common(list.members, revoked), without(known, united(list.members, list.revoked)),
          !generations.empty() && !list.knows_generation(generations.back().number), changed};
}

// The newest key on the list that this device has reason to believe. Anyone can add a signature of their own.
// The last list's signer counts too, unless the key file has gone on to a key that does not come before it.
std::optional<Authority> ListRecord::signer_of(const Offer& offer) const {
  std::optional<Authority> signer = newest_signer(offer.authorities, offer.membership);
  if (!last) return signer;
  if (signer && signer->key == last->signer.key) return fuller(last->signer, *signer);
  const bool is_newest = !signer || !signer->replaces(last->signer);
  const bool is_believed = offer.digest == last->digest || last->signer.replaces(offer.authorities.back());
  return is_newest && is_believed && newest_signer({&last->signer, 1}, offer.membership) ? last->signer
                                                                                         : signer;
}

// A key is replaced because it may have leaked, so nothing that it signs counts after that.
std::string ListRecord::objection_to(const Authority& signer) const {
  if (!last || signer.key == last->signer.key || signer.replaces(last->signer)) return {};
  if (last->signer.replaces(signer))
    return std::string("an operator's key that has been replaced") + kReconcile;
  if (signer.shares_network_with(last->signer))
    return fmt::format("another operator's key of term {} than the one in use{}", signer.term, kReconcile);
  if (signer.term != 0 && last->signer.term != 0) return "the operator's key of another network";
  return fmt::format(
      "an operator's key that has been replaced, or that no term shows to be the later one. If it is the "
      "latest, run {} and give this device its new key file. If that is refused too, give `canopy keys "
      "reconcile` "
      "this device's record",
      kMigrate);
}

std::string ListRecord::consider(const Offer& offer, std::int64_t now_second) {
  const link::Membership& list = offer.membership;
  if (list.generations.empty()) {
    if (!last) return {};
    // Only the list says when the key ends.
    return offer.authorities.front().key == last->signer.key
               ? "is a shared key whose member list is missing"
               : "is a shared key that has been replaced, or that of another network";
  }
  const std::optional<Authority> signer = signer_of(offer);
  if (!signer)
    return "is signed only with an operator's key that has been replaced in this device's key file";
  if (const std::string key = objection_to(*signer); !key.empty()) return "is signed only with " + key;

  std::string refusal = last && signer->key == last->signer.key ? objection_within_term(*last, offer) : "";
  if (!refusal.empty()) {
    refusal += kReconcile;
  } else if (offer.lacks_notices) {
    refusal = fmt::format(
        "is from release 0.2.0, so its revocations would reach no neighbour. {} signs it anew", kMigrate);
  } else {
    refuse_late_postponement(list, now_second);
    take({*signer, list.revision, offer.digest, list.generations, list.past,
          runs_of(united(list.members, list.revoked)), list.revoked, runs_by_role(list.roles),
          list.disputed});
  }
  revoked = united(revoked, list.revoked);
  return refusal;
}

// The operator's clock may have been slow, so that the roll had taken place. This device's may be fast, but
// that costs it only multicasts.
void ListRecord::refuse_late_postponement(const link::Membership& list, std::int64_t now_second) {
  if (!last || last->generations.size() < 2) return;
  const std::uint32_t number = last->generations.front().number;
  const std::uint32_t end = last->generations.back().from_second;
  if (list.generations.front().number == number && list.generations.back().from_second > end &&
      now_second > std::int64_t{end} + link::kGraceS)
    outlived.emplace(number, end);
}

void ListRecord::take(Summary list) {
  CANOPY_INVARIANT(!last || list.signer.replaces(last->signer) ||
                   (list.signer.key == last->signer.key && list.revision >= last->revision));
  if (last && list.signer.key != last->signer.key) {
    left_behind = united(left_behind, left_behind_by(*last, outgoing));
    outgoing = std::move(last);
    outgoing->revoked = revoked;
    // Without terms, only the record knows of keys that the key file no longer names.
    for (const link::PublicKey& key : outgoing->signer.after) {
      if (list.signer.term == 0 && std::ranges::count(list.signer.after, key) == 0)
        list.signer.after.push_back(key);
    }
  }
  std::erase_if(ends, [&](const auto& entry) { return knows_better(list, entry.first, entry.second); });
  last = std::move(list);
}

// The earliest end stands, whatever a thief of the key says later.
bool ListRecord::learn_end(const link::PublicKey& issuer, const End& end) {
  const auto known = ends.find(issuer);
  if (end.second >= (known == ends.end() ? link::kNever : known->second.second) ||
      (last ? knows_better(*last, issuer, end) : end.revision == 0))
    return false;
  ends[issuer] = end;
  return true;
}

bool ListRecord::obey(const link::Notice& notice) {
  const bool has_end = learn_end(notice.issuer, {notice.until_second, notice.revision});
  if (last && notice.issuer != last->signer.key && notice.successor != last->signer.key) return has_end;
  Ids news;
  std::ranges::copy_if(notice.revoked, std::back_inserter(news), [&](DeviceId id) {
    const auto is_listed = [id](const auto& run) { return run.first <= id && id <= run.second; };
    // A thief of the key can sign any number of notices, and must not crowd out those about members.
    return !std::ranges::binary_search(revoked, id) &&
           (revoked.size() < link::kMaxMembers || (last && std::ranges::any_of(last->ids, is_listed)));
  });
  if (news.empty()) return has_end;
  news.erase(std::unique(news.begin(), news.end()), news.end());
  revoked = united(revoked, news);
  return true;
}

bool ListRecord::outlive(const link::Keyring& keyring, Epoch epoch) {
  const std::size_t known = outlived.size();
  for (const link::Credentials& keys : keyring) {
    if (epoch > std::int64_t{keys.until_second} + link::kGraceS)
      outlived.emplace(keys.number, keys.until_second);
  }
  return outlived.size() > known;
}

void ListRecord::merge(const ListRecord& other) {
  if (other.last && last && other.last->signer.key == last->signer.key) {
    const Authority signer = fuller(last->signer, other.last->signer);
    if (std::pair(other.last->revision, !other.last->digest.empty()) >
        std::pair(last->revision, !last->digest.empty()))
      take(*other.last);
    last->signer = signer;
    if (!outgoing) outgoing = other.outgoing;
  } else if (other.last && (!last || other.last->signer.replaces(last->signer))) {
    take(*other.last);
    if (other.outgoing) outgoing = other.outgoing;
  }
  revoked = united(revoked, other.revoked);
  left_behind = united(left_behind, other.left_behind);
  link::merge_cuts(cuts, other.cuts);
  outlived.insert(other.outlived.begin(), other.outlived.end());
  for (const auto& [issuer, end] : other.ends) learn_end(issuer, end);
}

Forgotten ListRecord::forgotten_by(const link::Membership& list) const {
  if (!last || !outgoing) return {};
  Forgotten forgotten = outgoing->forgotten_by(list);
  const link::Generation& first = list.generations.front();
  // An earlier release also took such a list within a term. Its generations' numbers tell which came first.
  const std::uint32_t held = outgoing->generations.empty() ? 0 : outgoing->generations.back().number;
  const bool is_dated_earlier =
      outgoing->signer.key == last->signer.key && first.number < held && held < link::kLeastDrawnNumber;
  const bool is_of_later_key = first.issuer == last->signer.key ||
                               (outgoing->signer.term != 0 && first.issuer != outgoing->signer.key &&
                                term_in(list.terms, first.issuer) > outgoing->signer.term);
  if (is_of_later_key && !is_dated_earlier) return {forgotten.revocations, {}, false};
  return forgotten;
}

bool ListRecord::is_revived_by(const link::Membership& list) const {
  const link::Generation& first = list.generations.front();
  return last && first.issuer != last->signer.key && std::ranges::binary_search(left_behind, first.number);
}

Ids ListRecord::unlisted_revocations() const { return last ? without(revoked, last->revoked) : revoked; }

std::uint32_t ListRecord::end_of(const link::Credentials& keys) const {
  const auto told = ends.find(keys.issuer);
  return std::min(keys.until_second, told == ends.end() ? link::kNever : told->second.second);
}

bool ListRecord::is_put_off(const link::Credentials& keys) const {
  const auto ended = outlived.find(keys.number);
  return ended != outlived.end() && ended->second < keys.until_second;
}

bool ListRecord::ends_early(const link::Keyring& keyring) const {
  return !keyring.empty() && end_of(keyring.back()) < keyring.back().until_second;
}

link::Keyring ListRecord::applied_to(link::Keyring keyring, DeviceId self) const {
  CANOPY_INVARIANT(!last || std::ranges::includes(revoked, last->revoked));
  if (std::ranges::binary_search(revoked, self)) return {};
  const auto banned = std::make_shared<const Ids>(revoked);
  // The next generation then starts early.
  while (keyring.size() > 1 && is_put_off(keyring.front())) keyring.erase(keyring.begin());
  for (link::Credentials& keys : keyring) {
    if (is_put_off(keys)) keys.until_second = outlived.at(keys.number);
    keys.until_second = end_of(keys);
    keys.revoked = banned;
    keys.public_key_of = [banned, listed = std::move(keys.public_key_of)](DeviceId id) {
      return std::ranges::binary_search(*banned, id) ? std::nullopt : listed(id);
    };
  }
  return keyring;
}

}  // namespace canopy::daemon
