#include "coherent/pool.h"

#include <Eigen/Eigenvalues>

#include "coherent/knob.h"

namespace canopy::coherent {
namespace {

constexpr Epoch kLongestMemory = 12;

struct Term {
  const Row* row;
  std::size_t peer;
  std::size_t sat;
  Phasor phasor;
  Prompts carrier = Prompts::Zero();  // what this row adds to its peer's
  float looks = 0;
};

struct Peer {
  const Sheet* sheet;
  DeviceId id;
  std::vector<Term*> terms;
  Eigen::Array<std::complex<float>, 2 * kBits - 1, 1> both;
  CarrierEvidence::Belief belief;
  float span = 1;
  Prompts carrier = Prompts::Zero();
  float looks = 0;
};

float span_of(const Kernel& kernel) {
  return 2 * (kernel.abs2() * Lags::LinSpaced(1, 1.0F / kBits)).sum() - 1;
}

Prompts wiped(const Term& t, const Singles& means) {
  const float power = std::norm(t.phasor.mean);
  (void)power;
  return t.row->prompts * means * std::conj(t.phasor.mean);
}

void renew(Term& t, Peer& p, const Singles& means) {
  p.carrier -= t.carrier;
  p.looks -= t.looks;
  t.carrier.setZero();
  t.looks = 0;
  if (std::norm(t.phasor.mean) == 0) return;
  const float discount = 1 / (1 + t.phasor.variance * p.span * means.square().mean());
  const Prompts y = wiped(t, means) * discount;
  for (int l = 0; l < kBits; ++l) t.carrier += p.both.segment<kBits>(kBits - 1 - l) * y[l];
  t.looks = discount * std::norm(t.phasor.mean) * means.square().mean();
  p.carrier += t.carrier;
  p.looks += t.looks;
}

}  // namespace

Singles gtruth[33];
double gcoh, gcohn, gpred, gpredn;
PooledBits Pool::read_bits(Epoch epoch, const std::map<DeviceId, Sheet>& sheets, std::span<const int> prns) {
  std::erase_if(phasors_, [&](const auto& entry) { return epoch - entry.second.epoch > kLongestMemory; });
  std::vector<Peer> peers;
  std::vector<std::vector<Term>> terms(prns.size());
  for (const auto& [id, sheet] : sheets) {
    for (const Row& row : sheet.rows) {
      const std::size_t s = std::ranges::find(prns, row.prn) - prns.begin();
      if (s == prns.size()) continue;
      Phasor ph{0, row.level, epoch};
      if (const auto old = phasors_.find({id, row.prn});
          old != phasors_.end() && epoch - old->second.epoch < sheet.still_s) {
        const float keep = std::pow(KNOB("KEEP", 0.97), epoch - old->second.epoch);
        ph.mean = keep * old->second.mean;
        ph.variance = keep * keep * old->second.variance + (1 - keep * keep) * row.level;
      }
      terms[s].push_back({&row, peers.size(), s, ph});
    }
    peers.push_back({&sheet, id});
  }
  for (auto& list : terms)
    for (Term& t : list) peers[t.peer].terms.push_back(&t);

  PooledBits pooled;
  std::vector<Singles> means(prns.size(), Singles::Zero());
  const int passes = KNOB("PASSES", 3);
  auto align = [&] {
    for (Peer& p : peers) {
      CarrierEvidence evidence;
      for (Term* t : p.terms) {
        Row row = *t->row;
        row.level = t->phasor.variance + std::norm(t->phasor.mean);
        if (auto bits = pooled.find(row.prn); bits != pooled.end()) evidence += {row, bits->second};
      }
      p.belief = evidence.belief(p.sheet->sigma_hz);
      p.span = span_of(p.belief.kernel);
      p.both.head<kBits>() = p.belief.kernel.reverse().conjugate();
      p.both.tail<kBits>() = p.belief.kernel;
    }
  };
  for (int pass = 0; pass < passes; ++pass) {
    if (pass == 0 || pass >= KNOB("ALIGN", 1)) align();
    if (pass > 1 && KNOB("GMOVE", 0)) {
      BitEvidence ev;
      for (Peer& p : peers) {
        Prompts y = Prompts::Zero();
        float looks = 0;
        for (Term* t : p.terms) {
          y += wiped(*t, means[t->sat]);
          looks += std::norm(t->phasor.mean) * means[t->sat].square().mean();
        }
        const CarrierEvidence::Belief prior = CarrierEvidence().belief(p.sheet->sigma_hz);
        const float weight = KNOB("GMOVE", 0) * 2 / (1 + looks * span_of(prior.kernel));
        const Parts parts(y);
        for (int d = 1; d < kBits; ++d)
          ev.pairs.col(d) += weight * prior.kernel[d].real() * parts.real_product(d);
      }
      const Singles g = infer_bits(ev, 16).means.sign();
      Pairs gg = Pairs::Zero();
      for (int d = 0; d < kBits; d++)
        for (int k = 0; k + d < kBits; k++) gg(k, d) = g[k] * g[k + d];
      for (auto& m : means) m *= g;
      for (auto& [prn, b] : pooled) b.products *= gg;
    }
    if (pass > 0) {
      for (Peer& p : peers)
        for (Term* t : p.terms) renew(*t, p, means[t->sat]);
      if (pass == 1 || KNOB("SYNCALL", 0)) {
        Eigen::MatrixXf g = Eigen::MatrixXf::Zero(prns.size(), prns.size());
        for (Peer& p : peers)
          for (Term* a : p.terms) {
            const Prompts y = wiped(*a, means[a->sat]).conjugate() / (1 + p.looks * p.span);
            for (Term* b : p.terms)
              if (a != b) g(a->sat, b->sat) += (y * b->carrier).sum().real();
          }
        Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> es((g + g.transpose()).eval());
        for (std::size_t s = 0; s < prns.size(); ++s) {
          if (es.eigenvectors()(s, prns.size() - 1) >= 0) continue;
          means[s] = -means[s];
          for (Term& t : terms[s]) {
            peers[t.peer].carrier -= 2 * t.carrier;
            t.carrier = -t.carrier;
          }
        }
      }
    }
    for (std::size_t s = 0; s < prns.size(); ++s) {
      if (terms[s].empty()) continue;
      BitEvidence ev;
      for (Term& t : terms[s]) {
        Peer& p = peers[t.peer];
        const float doubt = 1 / (1 + (p.looks - t.looks) * p.span);
        const float level = t.phasor.variance + std::norm(t.phasor.mean) * doubt;
        const float scale = 2 / (1 + level * p.span);
        const float weight = KNOB("BETA", 0.85) * scale * level;
        const Parts parts(t.row->prompts);
        for (int d = 1; d < kBits; ++d)
          ev.pairs.col(d) += weight * p.belief.kernel[d].real() * parts.real_product(d) +
                             weight * p.belief.kernel[d].imag() * parts.imag_product(d);
        ev.singles += float(KNOB("BETA2", 0.85)) * scale * doubt *
                      (t.row->prompts.conjugate() * (p.carrier - t.carrier) * t.phasor.mean).real();
      }
      const BitBelief b = infer_bits(ev, pass + 1 < passes ? KNOB("SW1", 12) : KNOB("SW2", 32));
      means[s] = pass == 0 ? b.means * float(KNOB("SOFT", 1)) : b.means;
      pooled.insert_or_assign(prns[s], Bits(b.products));
      if (pass > 0)
        for (Term& t : terms[s]) renew(t, peers[t.peer], means[s]);
    }
  }
  const PooledBits result = pooled;
  if (epoch < KNOB("GEN", 0)) {
    for (std::size_t s = 0; s < prns.size(); ++s) {
      means[s] = gtruth[prns[s]];
      Pairs tr = Pairs::Zero();
      for (int d = 0; d < kBits; d++)
        for (int k = 0; k + d < kBits; k++) tr(k, d) = means[s][k] * means[s][k + d];
      pooled.insert_or_assign(prns[s], Bits(tr));
    }
    align();
  }
  for (Peer& p : peers) {
    if (p.sheet->still_s == 0) continue;
    Prompts turns;
    for (int k = 0; k < kBits; ++k)
      turns[k] = std::polar(1.0F, float(-2 * kPi * p.belief.offset.hz * k * gnss::kBitS));
    const float trust = KNOB("TRUST", 0.85) / (1 + square(p.belief.offset.sigma_hz / KNOB("FT", 1.5)));
    std::vector<std::complex<float>> sums;
    std::complex<float> common = 1e-9F;
    for (Term* t : p.terms) {
      sums.push_back((t->row->prompts * turns * means[t->sat]).sum());
      common += std::conj(t->phasor.mean) * sums.back();
    }
    if (epoch >= 20) {
      gcoh += std::abs(common) / kBits;
      for (Term* t : p.terms) {
        gcohn += std::norm(t->phasor.mean);
        gpred += t->row->level;
      }
    }
    common = std::conj(common) / std::abs(common);
    for (std::size_t i = 0; i < sums.size(); ++i) {
      Phasor ph = p.terms[i]->phasor;
      const float looks = trust * trust * means[p.terms[i]->sat].square().sum();
      ph.variance /= 1 + ph.variance * looks;
      ph.mean += ph.variance * (trust * sums[i] * common - looks * ph.mean);
      phasors_[{p.id, p.terms[i]->row->prn}] = ph;
    }
  }
  return result;
}

}  // namespace canopy::coherent
