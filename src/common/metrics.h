#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <string>

namespace vdarray {

// The Prometheus metrics of one node. Thread-safe. A repeated `name` and `labels` returns the same metric, and every
// name gets the prefix "vdarray_". Updates are atomic operations, so per-request paths accumulate locally.
class Metrics {
public:
    using Labels = std::map<std::string, std::string>;

    prometheus::Counter& get_counter(const std::string& name, const std::string& help, const Labels& labels = {}) {
        return prometheus::BuildCounter().Name("vdarray_" + name).Help(help).Register(registry_).Add(labels);
    }
    prometheus::Gauge& get_gauge(const std::string& name, const std::string& help, const Labels& labels = {}) {
        return prometheus::BuildGauge().Name("vdarray_" + name).Help(help).Register(registry_).Add(labels);
    }
    prometheus::Histogram& get_histogram(const std::string& name, const std::string& help,
                                         const std::vector<double>& boundaries, const Labels& labels = {}) {
        auto& family = prometheus::BuildHistogram().Name("vdarray_" + name).Help(help).Register(registry_);
        return family.Add(labels, boundaries);
    }
    const prometheus::Registry& get_registry() const { return registry_; }

private:
    prometheus::Registry registry_;
};

}  // namespace vdarray
