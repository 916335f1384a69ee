"""The networks that attach to a site, and move its traffic among its routers."""
