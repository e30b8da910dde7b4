// The half of the relay that answers others' queries and requests.
//
// Anyone can replay a parcel, so nothing may draw an answer that is longer than itself unless it is fresh. A
// request is fresh if it has the ticket that this device last gave its sender, and each ticket serves once.
#pragma once

#include <random>
#include <unordered_map>

#include "bulletin/assembly.h"
#include "link/meters.h"
#include "link/parcel_port.h"

namespace canopy::bulletin {

// The head, with the content if both together are about as short as a message.
Opening opening_of(const Item& item, Parts held);

class Server {
 public:
  Server(const Assembly& assembly, link::ParcelPort& port, std::uint64_t entropy)
      : assembly_(assembly), port_(port), random_(entropy) {}

  std::uint32_t ticket_for(DeviceId id) { return client(id).ticket; }
  void answer(DeviceId from, const Stock& query, LocalNs now);
  void serve(DeviceId from, const Request& request, LocalNs now);
  // The neighbours that have lately said that they lack a bulletin's ephemerides.
  int waiting(LocalNs now) const;

 private:
  struct Client {
    std::uint32_t ticket = 0;
    link::TokenBucket parts;
    LocalNs answered_at = link::kLongAgo;
    LocalNs lacked_at = link::kLongAgo;
    std::optional<LocalNs> offered_at{};  // when it first lacked them while this device had something to give
  };

  Client& client(DeviceId id);

  const Assembly& assembly_;
  link::ParcelPort& port_;
  std::mt19937_64 random_;
  std::unordered_map<DeviceId, Client> clients_;
};

}  // namespace canopy::bulletin
