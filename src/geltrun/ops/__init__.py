"""The operator's tools: commands, inspection, the web page and file formats."""
