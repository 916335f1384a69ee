"""A network of Open vSwitch switches in network namespaces, which forwards real packets."""
